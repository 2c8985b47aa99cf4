// Package checksum implements the x-amz-checksum algorithms of S3, for whole
// objects and for objects that are assembled from parts.
package checksum

import (
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"net/http"
	"strings"
	"sync"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// The headers that describe a checksum without giving its value.
const (
	AlgorithmHeader = headerPrefix + "Algorithm"
	ModeHeader      = headerPrefix + "Mode"
	TypeHeader      = headerPrefix + "Type"

	headerPrefix = "X-Amz-Checksum-"
)

// Algorithm is the S3 name of a checksum algorithm. The empty value means none.
type Algorithm string

// The supported algorithms.
const (
	CRC32     Algorithm = "CRC32"
	CRC32C    Algorithm = "CRC32C"
	CRC64NVME Algorithm = "CRC64NVME"
	SHA1      Algorithm = "SHA1"
	SHA256    Algorithm = "SHA256"
	SHA512    Algorithm = "SHA512"
)

// Type says how the checksum of a multipart object derives from its parts.
type Type string

// The checksum types.
const (
	FullObject Type = "FULL_OBJECT" // the checksum of the object's bytes
	Composite  Type = "COMPOSITE"   // the checksum of the parts' checksums
)

const nvmePolynomial = 0x9a6c9329ac4bc9b5

var getNVMETable = sync.OnceValue(func() *crc64.Table { return crc64.MakeTable(nvmePolynomial) })

var implementations = map[Algorithm]struct {
	newHash    func() hash.Hash
	polynomial uint64 // bit-reversed; zero unless the algorithm is a CRC
}{
	CRC32:     {func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	CRC32C:    {func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	CRC64NVME: {func() hash.Hash { return crc64.New(getNVMETable()) }, nvmePolynomial},
	SHA1:      {newHash: sha1.New},
	SHA256:    {newHash: sha256.New},
	SHA512:    {newHash: sha512.New},
}

// ParseAlgorithm accepts the name of a supported algorithm in any case.
func ParseAlgorithm(name string) (Algorithm, error) {
	algorithm := Algorithm(strings.ToUpper(name))
	if _, found := implementations[algorithm]; !found {
		return "", s3error.NotImplemented.Errorf("checksum algorithm %q is not supported", name)
	}
	return algorithm, nil
}

// ParseHeaderName is the inverse of [Algorithm.HeaderName].
func ParseHeaderName(name string) (Algorithm, error) {
	return ParseAlgorithm(strings.TrimPrefix(http.CanonicalHeaderKey(name), headerPrefix))
}

// HeaderName returns the header or trailer that carries a checksum of this algorithm.
func (a Algorithm) HeaderName() string { return headerPrefix + string(a) }

// NewHash returns a hash of a supported algorithm.
func (a Algorithm) NewHash() hash.Hash { return implementations[a].newHash() }

// ResolveType validates the checksum type of a multipart upload, or chooses the default if it is empty.
func (a Algorithm) ResolveType(requested Type) (Type, error) {
	switch {
	case requested == "" && a == CRC64NVME, requested == FullObject && implementations[a].polynomial != 0:
		return FullObject, nil
	case requested == "" || requested == Composite:
		return Composite, nil
	default:
		return "", s3error.InvalidRequest.Errorf("checksum type %q cannot be used with algorithm %s", requested, a)
	}
}

// Checksum is a checksum as the API spells it. The zero value means none.
type Checksum struct {
	Algorithm Algorithm
	Value     string // base64, followed by "-" and the part count if it is composite
}

// New encodes the result of an algorithm's hash.
func New(algorithm Algorithm, sum []byte) Checksum {
	return Checksum{algorithm, base64.StdEncoding.EncodeToString(sum)}
}

// ParseHeader returns the checksum in header, if it has one.
func ParseHeader(header http.Header) (found Checksum, err error) {
	for name := range header {
		if !strings.HasPrefix(name, headerPrefix) || name == AlgorithmHeader || name == ModeHeader || name == TypeHeader {
			continue
		}
		if found.Algorithm != "" {
			return Checksum{}, s3error.InvalidRequest.Errorf("expected a single x-amz-checksum header, found %s and %s", found.Algorithm.HeaderName(), name)
		}
		if found.Algorithm, err = ParseHeaderName(name); err != nil {
			return Checksum{}, err
		}
		found.Value = header.Get(name)
	}
	return found, nil
}

// Type returns the type of the checksum, which is empty for the zero value.
func (c Checksum) Type() Type {
	switch {
	case c.Algorithm == "":
		return ""
	case strings.Contains(c.Value, "-"):
		return Composite
	default:
		return FullObject
	}
}

// Verify returns BadDigest unless a client's value, whose part count is optional, equals c.
func (c Checksum) Verify(claimed string) error {
	if withoutCount, _, _ := strings.Cut(c.Value, "-"); claimed != c.Value && claimed != withoutCount {
		return s3error.BadDigest.Errorf("the %s checksum of the data is %q, but the request has %q", c.Algorithm, c.Value, claimed)
	}
	return nil
}

// Part is the checksum and length of one part of an object.
type Part struct {
	Checksum
	Size int64
}

// Combine returns the checksum of the concatenation of parts, without their bytes.
func Combine(algorithm Algorithm, requested Type, parts []Part) (Checksum, error) {
	checksumType, err := algorithm.ResolveType(requested)
	if err != nil {
		return Checksum{}, err
	}
	composite := algorithm.NewHash()
	crc := make([]byte, composite.Size())
	for index, part := range parts {
		sum, err := base64.StdEncoding.DecodeString(part.Value)
		if err != nil || part.Algorithm != algorithm || len(sum) != composite.Size() {
			return Checksum{}, s3error.InvalidRequest.Errorf("the part at index %d has no %s checksum", index, algorithm)
		}
		if checksumType == Composite {
			composite.Write(sum)
		} else {
			crc = concatenateCRCs(implementations[algorithm].polynomial, crc, sum, part.Size)
		}
	}
	if checksumType == FullObject {
		return New(algorithm, crc), nil
	}
	combined := New(algorithm, composite.Sum(nil))
	combined.Value += fmt.Sprintf("-%d", len(parts))
	return combined, nil
}

// concatenateCRCs returns the CRC of two byte sequences in order, given the
// big-endian CRC of each: first * x^(8*secondSize) + second, modulo polynomial.
func concatenateCRCs(polynomial uint64, first, second []byte, secondSize int64) []byte {
	one := uint64(1) << (8*len(first) - 1) // bits are reversed, so the highest is the coefficient of x^0
	multiply := func(a, b uint64) (product uint64) {
		for term := one; term != 0; term >>= 1 {
			if a&term != 0 {
				product ^= b
			}
			b = b>>1 ^ (b&1)*polynomial
		}
		return product
	}
	shifted := decodeCRC(first)
	for power := one >> 8; secondSize > 0; power, secondSize = multiply(power, power), secondSize>>1 {
		if secondSize&1 != 0 {
			shifted = multiply(shifted, power)
		}
	}
	return binary.BigEndian.AppendUint64(nil, shifted^decodeCRC(second))[8-len(first):]
}

func decodeCRC(sum []byte) uint64 {
	return binary.BigEndian.Uint64(append(make([]byte, 8-len(sum), 8), sum...))
}
