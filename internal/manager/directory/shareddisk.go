package directory

// shareDiskSpace divides the free space of a file system among the online depots of one site that use it, in
// proportion to what each has reported. Each reports up to all of it, and their sum would be admitted.
func (d *Directory) shareDiskSpace(reporter *record) {
	reporter.reportedFreeBytes = reporter.FreeBytes
	if reporter.FileSystemID == 0 {
		return
	}
	var members []*record
	usableBytes, reportedBytes := float64(reporter.FileSystemFreeBytes), 0.0
	for _, member := range d.records {
		if member.FileSystemID == reporter.FileSystemID && member.Site == reporter.Site && member.Online {
			members = append(members, member)
			usableBytes, reportedBytes = usableBytes+float64(member.Cache.GetSizeBytes()), reportedBytes+float64(member.reportedFreeBytes)
		}
	}
	for _, member := range members {
		member.FreeBytes = member.reportedFreeBytes
		if len(members) > 1 && reportedBytes > max(0, usableBytes) {
			member.FreeBytes = int64(float64(member.reportedFreeBytes) * max(0, usableBytes) / reportedBytes)
		}
	}
}
