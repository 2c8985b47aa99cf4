package catalog

import "github.com/suvela/depotfs/internal/manager/catalog/rowstore"

// ListStagingPaths returns the paths of up to limit staging directories of any user, and the cursor of the next ones, if any.
func (r *reader) ListStagingPaths(cursor []byte, limit int) (paths []string, nextCursor []byte, _ error) {
	keys := rowstore.WithPrefix(newKey(tableStaging)).StartAt(newKey(tableStaging).withBytes(cursor))
	for suffix, err := range rowstore.ScanRange(&r.rows, keys, func(suffix, _ []byte) (string, error) { return string(suffix), nil }) {
		if limit--; err != nil || limit < 0 {
			return paths, []byte(suffix), err
		}
		id, _ := decodeMarkedDirectoryID([]byte(suffix), nil)
		top, path, err := r.getDirectoryPath(id)
		if err != nil {
			return nil, nil, err
		} else if top == rootDirectory {
			paths = append(paths, path)
		}
	}
	return paths, nil, nil
}
