package localsource

import "syscall"

func getDeviceAndChangeTime(status *syscall.Stat_t) (device uint64, changeTime int64) {
	return status.Dev, status.Ctim.Nano()
}
