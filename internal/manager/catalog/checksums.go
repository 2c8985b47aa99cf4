package catalog

import (
	"cmp"
	"crypto/md5" //nolint:gosec // only for the length of a digest
	"crypto/sha256"
	"errors"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func validateChecksums(checksums *pb.Checksums) error {
	md5Length, sha256Length := len(checksums.GetMd5()), len(checksums.GetSha256())
	if cmp.Or(md5Length, md5.Size) != md5.Size || cmp.Or(sha256Length, sha256.Size) != sha256.Size {
		return reject(connect.CodeInvalidArgument, "md5 has %d bytes and sha256 %d, expected %d and %d, or none", md5Length, sha256Length, md5.Size, sha256.Size)
	}
	return nil
}

// setChecksums believes only a caller who could have replaced the file's bytes anyway.
func (t *transaction) setChecksums(request *pb.SetChecksumsRequest) (*pb.SetChecksumsResponse, error) {
	if count := len(request.GetItems()); count > BatchLimit {
		return nil, reject(connect.CodeInvalidArgument, "the request has %d items, the limit is %d", count, BatchLimit)
	}
	response := &pb.SetChecksumsResponse{}
	for _, item := range request.GetItems() {
		if err := validateChecksums(item.GetChecksums()); err != nil {
			return nil, err
		}
		content, err := t.RequireContent(exnode.ContentID(item.GetContentId()))
		var entry Entry
		if err == nil && !content.IsPending() {
			entry, err = t.access.requireEntryOf(content)
		}
		if errors.Is(err, rowstore.ErrStorage) {
			return nil, err
		}
		if !entry.IsFile() || !t.access.MayWrite(entry) {
			continue
		}
		content.Checksums = mergeChecksums(content.Checksums, item.GetChecksums())
		t.writeContent(&content)
		response.StoredItems++
	}
	return response, nil
}

func mergeChecksums(stored, added *pb.Checksums) *pb.Checksums {
	return &pb.Checksums{
		Md5:    []byte(cmp.Or(string(added.GetMd5()), string(stored.GetMd5()))),
		Sha256: []byte(cmp.Or(string(added.GetSha256()), string(stored.GetSha256()))),
	}
}
