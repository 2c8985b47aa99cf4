package catalog

// UploadID names an open upload.
type UploadID uint64

func encodePendingKey(upload UploadID, path string) key {
	return newKey(tablePending).withUint64(uint64(upload)).withString(path)
}
