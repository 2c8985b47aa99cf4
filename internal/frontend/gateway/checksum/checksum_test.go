package checksum

import (
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

func computeSum(algorithm Algorithm, data []byte) []byte {
	hash := algorithm.NewHash()
	hash.Write(data)
	return hash.Sum(nil)
}

func TestCRC64NVMEMatchesItsCheckValue(t *testing.T) {
	require.Equal(t, uint64(0xae8b14860a799888), decodeCRC(computeSum(CRC64NVME, []byte("123456789"))))
}

func TestFullObjectChecksumEqualsThatOfTheConcatenation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		algorithm := []Algorithm{CRC32, CRC32C, CRC64NVME}[random.IntN(3)]
		var content []byte
		var parts []Part
		for range 1 + random.IntN(4) {
			start, size := len(content), random.IntN(1<<random.IntN(14))
			for range size {
				content = append(content, byte(random.Uint32()))
			}
			parts = append(parts, Part{New(algorithm, computeSum(algorithm, content[start:])), int64(size)})
		}
		combined, err := Combine(algorithm, FullObject, parts)
		require.NoError(t, err)
		require.Equal(t, New(algorithm, computeSum(algorithm, content)), combined)
	}
}

func TestCompositeChecksumHashesThePartChecksums(t *testing.T) {
	first, second := computeSum(SHA256, []byte("a")), computeSum(SHA256, []byte("b"))
	parts := []Part{{New(SHA256, first), 1}, {New(SHA256, second), 1}}
	expected := New(SHA256, computeSum(SHA256, append(first, second...))).Value
	combined, err := Combine(SHA256, "", parts)
	require.NoError(t, err)
	require.Equal(t, Checksum{SHA256, expected + "-2"}, combined)
	require.NoError(t, combined.Verify(expected))
	require.ErrorIs(t, combined.Verify(expected+"-3"), s3error.BadDigest)

	_, err = Combine(SHA256, FullObject, parts)
	require.ErrorIs(t, err, s3error.InvalidRequest)
	_, err = Combine(CRC32, Composite, parts)
	require.ErrorIs(t, err, s3error.InvalidRequest)
}

func TestParseHeaderRejectsChecksumsThatItCannotVerify(t *testing.T) {
	_, err := ParseHeader(http.Header{"X-Amz-Checksum-Unknown": {"AA=="}})
	require.ErrorIs(t, err, s3error.NotImplemented)
	_, err = ParseHeader(http.Header{"X-Amz-Checksum-Crc32": {"AA=="}, "X-Amz-Checksum-Sha1": {"AA=="}})
	require.ErrorIs(t, err, s3error.InvalidRequest)
}
