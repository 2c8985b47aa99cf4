package pbconv

import (
	"encoding/hex"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// DecodeChecksums converts a message, which may be nil, to whole-file digests.
func DecodeChecksums(message *pb.Checksums) exnode.Checksums {
	return exnode.Checksums{MD5: hex.EncodeToString(message.GetMd5()), SHA256: hex.EncodeToString(message.GetSha256())}
}

// EncodeChecksums is the inverse of DecodeChecksums.
func EncodeChecksums(checksums exnode.Checksums) *pb.Checksums {
	md5Sum, _ := hex.DecodeString(checksums.MD5) // a manager rejects a digest of the wrong length
	sha256Sum, _ := hex.DecodeString(checksums.SHA256)
	return &pb.Checksums{Md5: md5Sum, Sha256: sha256Sum}
}
