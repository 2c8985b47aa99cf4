package fileservice

import (
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// requireEntry looks up the path of a request.
func (p *page) requireEntry(path string) (catalog.Entry, error) {
	if p.isInPlace {
		return p.access.RequireEntryInPlace(path)
	}
	return p.access.RequireEntry(path)
}

// addPlaceholder describes an entry that cannot be read in place. It returns nil for any other entry, and for a page that is not in place.
func (p *page) addPlaceholder(entry catalog.Entry) (*pb.File, error) {
	if !p.isInPlace {
		return nil, nil
	}
	marks, err := p.access.ListPlaceholderMarks(entry)
	if err != nil || len(marks) == 0 {
		return nil, err
	}
	p.countFile(entry.Path)
	return &pb.File{
		Path: []byte(entry.Path), Owner: entry.Owner, Group: entry.Group, Unreadable: !p.access.MayRead(entry),
		Attributes: &pb.Attributes{
			Type: pb.FileType_FILE_TYPE_FILE, Mode: entry.Attributes.GetMode(),
			ModTimeSeconds: entry.Attributes.GetModTimeSeconds(), ModTimeNanos: entry.Attributes.GetModTimeNanos(),
		},
		Size:                 max(entry.Size, 1), // tar and others do not open an empty file
		LinkRevision:         uint64(entry.LinkRevision),
		ArrivalTimeUnixNanos: entry.ArrivalTimeUnixNanos,
		Tree:                 &pb.Tree{Unfinished: encodeMarks(marks)},
	}, nil
}
