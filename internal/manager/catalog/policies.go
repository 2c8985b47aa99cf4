package catalog

import "connectrpc.com/connect"

// File is a saved regular file.
type File struct {
	Content
	EntryRevision Revision // of the last write to the file's entry, such as a put or a move
}

// ScanFiles iterates in path order over the regular files at or below root, starting at firstPath.
func (r *reader) ScanFiles(root Entry, firstPath string) Scan[File] {
	return func(yield func(File, error) bool) {
		contents := rowCursor[Content]{source: r.source, decode: decodeContent}
		defer contents.close()
		for entry, err := range scanRows(r, getTreeRange(root).startAt(encodeEntryKey(firstPath)), decodeEntry) {
			if err == nil && !entry.IsFile() {
				continue
			}
			file := File{EntryRevision: entry.Revision}
			if err == nil {
				var found bool
				if file.Content, found, err = contents.getRow(newKey(tableContent).withContent(entry.Content)); err == nil && !found {
					err = reject(connect.CodeNotFound, "content %d of %q does not exist", entry.Content, entry.Path)
				}
			}
			if !yield(file, err) || err != nil {
				return
			}
		}
	}
}
