package session

import (
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

// announceExtent lets followers read an extent before its registration. The file's commit waits for
// the update, which would otherwise start a new pending file. The registration meets any failure again.
func (f *File) announceExtent(extent *replicate.Extent) {
	update := &pb.FileUpdate{
		Path: []byte(f.path), AnnouncedExtents: encodeExtents([]*replicate.Extent{extent}),
		MinReplicas: uint32(f.minReplicas), PendingMode: f.pendingMode,
	}
	f.registrations.Go(func() { _, _ = f.session.saveUpdate(f.parent, update, 0) })
}
