package exnode

import (
	"encoding/hex"
	"fmt"

	"lukechampine.com/blake3"
)

const (
	// BlockSize is the unit of verification. The last block of an extent may be shorter.
	BlockSize = 64 << 10
	// HashSize is the length in bytes of a BlockHash and of a Digest.
	HashSize = 32
)

// BlockHash is the BLAKE3 hash of one block.
type BlockHash [HashSize]byte

// BlockHashes is the concatenated hashes of an extent's blocks, as depots store and send it.
type BlockHashes []byte

// Digest is the BLAKE3 hash of an extent's BlockHashes. A reader checks the
// list against the digest, and can then verify any block alone.
type Digest [HashSize]byte

// CountBlocks returns the number of blocks in an extent of the given length.
func CountBlocks(length int64) int { return int((length + BlockSize - 1) / BlockSize) }

// HashBlock returns the hash of one block.
func HashBlock(block []byte) BlockHash { return blake3.Sum256(block) }

// ComputeDigest returns the digest of an extent that is wholly in memory.
func ComputeDigest(data []byte) Digest { return BlockHashes(nil).AppendBlocks(data).Digest() }

// AppendBlocks appends the hashes of the next part of an extent. Every part
// but the last must be a multiple of BlockSize long.
func (h BlockHashes) AppendBlocks(data []byte) BlockHashes {
	for len(data) > 0 {
		length := min(len(data), BlockSize)
		hash := HashBlock(data[:length])
		h, data = append(h, hash[:]...), data[length:]
	}
	return h
}

// At returns the hash of the block with the given index.
func (h BlockHashes) At(index int) BlockHash { return BlockHash(h[index*HashSize:]) }

// Digest returns the digest of the extent whose blocks have these hashes.
func (h BlockHashes) Digest() Digest { return blake3.Sum256(h) }

// ParseDigest converts exactly HashSize bytes to a Digest.
func ParseDigest(data []byte) (Digest, error) {
	if len(data) != HashSize {
		return Digest{}, fmt.Errorf("digest has %d bytes, expected %d", len(data), HashSize)
	}
	return Digest(data), nil
}

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText encodes the digest in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText decodes a hexadecimal digest.
func (d *Digest) UnmarshalText(text []byte) error { return decodeHex(d[:], text) }
