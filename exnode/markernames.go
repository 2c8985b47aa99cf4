package exnode

import (
	"path"
	"slices"
	"strings"
)

// HasParquetExtension reports whether name has one of the extensions by which dask selects the files of a dataset.
func HasParquetExtension(name string) bool {
	return slices.Contains([]string{".parquet", ".parq", ".pq"}, path.Ext(name))
}

// HasMarkerName reports whether remotePath stands for the unfinished marker, if its directory has one. For readers that
// would miss [UnfinishedMarkerName], a listing can repeat it with a prefix, and with the extension of a Parquet file.
func HasMarkerName(remotePath string) bool {
	if HasParquetExtension(remotePath) {
		remotePath = strings.TrimSuffix(remotePath, path.Ext(remotePath))
	}
	return strings.HasSuffix(remotePath, UnfinishedMarkerName)
}
