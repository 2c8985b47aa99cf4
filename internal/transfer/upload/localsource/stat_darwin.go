package localsource

import "syscall"

func getDeviceAndChangeTime(status *syscall.Stat_t) (device uint64, changeTime int64) {
	return uint64(uint32(status.Dev)), status.Ctimespec.Nano()
}
