package rowstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/manager/failstop"
)

const encodedSumSize = 1 + 8 // a table and its sum

// Digest holds, for each table, the sum of the hashes of its rows. A sum depends only on which
// rows exist, so a write updates it in constant time and a scan can check it.
type Digest [256]uint64

func hashRow(rowKey, value []byte) uint64 { return xxhash.Sum64(rowKey) * (xxhash.Sum64(value) | 1) }

// AddRow includes a row that the digest does not include.
func (d *Digest) AddRow(rowKey, value []byte) { d[rowKey[0]] += hashRow(rowKey, value) }

// RemoveRow reverses AddRow.
func (d *Digest) RemoveRow(rowKey, value []byte) { d[rowKey[0]] -= hashRow(rowKey, value) }

// Encode returns each table whose sum is not zero, followed by that sum. The result is nil only if d is.
func (d *Digest) Encode() []byte {
	if d == nil {
		return nil
	}
	encoded := []byte{}
	for table, sum := range d {
		if sum != 0 {
			encoded = binary.BigEndian.AppendUint64(append(encoded, byte(table)), sum)
		}
	}
	return encoded
}

// DecodeDigest reverses [Digest.Encode].
func DecodeDigest(encoded []byte) (*Digest, error) {
	if encoded == nil {
		return nil, nil
	}
	if len(encoded)%encodedSumSize != 0 {
		return nil, fmt.Errorf("%w: the digest has %d bytes", failstop.ErrDamaged, len(encoded))
	}
	digest := &Digest{}
	for field := range slices.Chunk(encoded, encodedSumSize) {
		digest[field[0]] = binary.BigEndian.Uint64(field[1:])
	}
	return digest, nil
}

// SumDigests returns the digest of the union of disjoint sets of rows.
func SumDigests(digests []*Digest) *Digest {
	total := &Digest{}
	for _, digest := range digests {
		for table, sum := range digest {
			total[table] += sum
		}
	}
	return total
}

// ComputeDigest scans the rows of tables in each of parts, which partition all keys, up to concurrency parts at once.
func ComputeDigest(ctx context.Context, r *Reader, tables []byte, parts []Range, concurrency int) (*Digest, error) {
	digests := make([]*Digest, len(parts))
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(concurrency)
	for index, part := range parts {
		digest := &Digest{}
		digests[index] = digest
		scans.Go(func() error {
			for _, table := range tables {
				err := r.VisitRows(WithPrefix([]byte{table}).StartAt(part.Start).EndBefore(part.End), func(rowKey, value []byte) bool {
					digest.AddRow(rowKey, value)
					return ctx.Err() == nil
				})
				if err := cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := scans.Wait()
	return SumDigests(digests), err
}

// CheckTables returns [failstop.ErrDamaged] unless scanned has the same sum as d for each of tables.
func (d *Digest) CheckTables(scanned *Digest, tables []byte) error {
	differing := slices.DeleteFunc(slices.Clone(tables), func(table byte) bool { return d[table] == scanned[table] })
	if len(differing) > 0 {
		return fmt.Errorf("%w: the rows of tables %q do not match the catalog's digest", failstop.ErrDamaged, differing)
	}
	return nil
}
