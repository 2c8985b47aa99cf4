package localsource

import "os"

// On macOS, the timestamps of a mapped file are assumed to change when its writer syncs it.

func protectMappedPages(*os.File) {}

func tracksMappedWrites(string) bool { return true }
