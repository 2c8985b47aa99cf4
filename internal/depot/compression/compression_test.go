package compression

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/transport"
)

const sampleLength = 4 * maxFrameLength

func generateRandom(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// generateFloats returns a smooth field, which starts after a header of three bytes.
func generateFloats(length int) []byte {
	data := []byte("FAB")
	for index := 0; len(data) < length; index++ {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(300+math.Sin(float64(index)/1000)))
	}
	return data[:length]
}

var samples = map[string][]byte{
	"random": generateRandom(1, sampleLength),
	"floats": generateFloats(sampleLength),
	"text":   []byte(strings.Repeat("step 17: the residual is 1e-9 after 4 iterations\n", sampleLength/49+1))[:sampleLength],
	"zeros":  make([]byte, sampleLength),
}

func encodeParts(t testing.TB, policy *Policy, path transport.Path, parts ...[]byte) []byte {
	var encoded bytes.Buffer
	writer := policy.NewWriter(&encoded, func() transport.Path { return path })
	for _, part := range parts {
		_, err := writer.Write(part)
		require.NoError(t, err)
	}
	return encoded.Bytes()
}

// newFixedPolicy returns a policy whose share does not follow the load of the machine.
func newFixedPolicy(skippedShare float64) *Policy {
	return &Policy{measuredAt: time.Now().Add(time.Hour), skippedShare: skippedShare}
}

func decodeBody(encoded []byte) ([]byte, error) {
	reader := new(Policy).NewReader(bytes.NewReader(encoded))
	defer reader.Release()
	return io.ReadAll(reader)
}

func TestEachKindOfDataGetsItsMethod(t *testing.T) {
	for name, expected := range map[string]struct {
		method    method
		maxLength int
	}{
		"random": {methodRaw, sampleLength + 4*headerSize},
		"floats": {methodTransposed, sampleLength * 3 / 4},
		"text":   {methodZstd, sampleLength / 100},
		"zeros":  {methodZeros, 4 * headerSize},
	} {
		policy := newFixedPolicy(0)
		require.Equal(t, name != "random", policy.ShouldEncode(samples[name]), name)
		encoded := encodeParts(t, policy, transport.Path{}, samples[name])
		require.Equal(t, expected.method, method(encoded[0]), name)
		require.LessOrEqual(t, len(encoded), expected.maxLength, name)
		require.Equal(t, name != "random", policy.ShouldEncode(samples["random"]), "after %s", name)
	}
}

func TestMixedWritesDecodeToTheSameBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kinds := [][]byte{samples["random"], samples["floats"], samples["text"], samples["zeros"]}
	for range 20 {
		var parts [][]byte
		for range 8 {
			parts = append(parts, kinds[random.IntN(len(kinds))][:1+random.IntN(sampleLength>>random.IntN(12))])
		}
		expected, encoded := slices.Concat(parts...), encodeParts(t, newFixedPolicy(0), transport.Path{}, parts...)
		reader := new(Policy).NewReader(iotest.HalfReader(bytes.NewReader(encoded)))
		decoded, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, decoded))
		reader.Release()
	}
}

func TestTransposeMatchesTheSpecification(t *testing.T) {
	for _, length := range []int{1, 63, 64, 65, 1000, maxFrameLength} {
		words := generateRandom(2, length)
		expected, planes, restored := slices.Clone(words), make([]byte, length), make([]byte, length)
		wordCount := length / 64 * 8
		for index := range wordCount * 8 {
			expected[index%8*wordCount+index/8] = words[index]
		}
		transposeBytes(planes, words)
		require.Equal(t, expected, planes)
		restoreBytes(restored, planes)
		require.Equal(t, words, restored)
	}
}

func TestRandomDataIsNeverSampledAsCompressible(t *testing.T) {
	data := generateRandom(3, 1<<20)
	for offset := range 5000 {
		require.False(t, isLikelyCompressible(data[offset*100:][:maxFrameLength]))
	}
}

func TestCompressionIsSkippedUnlessTheLinkIsTheLimit(t *testing.T) {
	require.False(t, MayEncode(transport.Path{RoundTrip: 200 * time.Microsecond}, 1<<20))
	require.False(t, MayEncode(transport.Path{RoundTrip: 80 * time.Millisecond}, 1000))
	require.True(t, MayEncode(transport.Path{RoundTrip: 80 * time.Millisecond}, 1<<20))
	require.Greater(t, len(encodeParts(t, newFixedPolicy(0), transport.Path{WindowRate: 1e9}, samples["text"])), sampleLength)
	require.Greater(t, len(encodeParts(t, newFixedPolicy(1), transport.Path{}, samples["text"])), sampleLength)
}

func TestSkippedShareSettlesBelowTheLimitOfTheCPU(t *testing.T) {
	// The transfer needs 40% of the CPU, and compressing all of it another 200%.
	var skippedShare, loadSum float64
	for interval := range 120 {
		load := 0.4 + 2*(1-skippedShare)
		if interval >= 20 {
			loadSum += load
		}
		skippedShare = adjustSkippedShare(skippedShare, loadInterval, min(load, 1), 0)
	}
	require.InDelta(t, 0.8, loadSum/100, 0.1)
	require.Zero(t, adjustSkippedShare(skippedShare, 2*time.Second, 0.1, 0))
	require.Positive(t, adjustSkippedShare(0, loadInterval, 0.2, 0.9), "other processes take the cores")
}

func buildFrame(frameMethod method, decodedLength int, payload []byte) []byte {
	return append(appendHeader(nil, frameHeader{frameMethod, decodedLength, len(payload)}), payload...)
}

func buildInvalidBodies(t testing.TB) map[string][]byte {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	small, large := encoder.EncodeAll(make([]byte, 1000), nil), encoder.EncodeAll(make([]byte, 16<<20), nil)
	return map[string][]byte{
		"unknown method":         buildFrame(4, 1, nil),
		"empty frame":            buildFrame(methodRaw, 0, nil),
		"oversized frame":        buildFrame(methodZeros, maxFrameLength+1, nil),
		"oversized payload":      appendHeader(nil, frameHeader{methodZstd, 1000, 1 << 30}),
		"zeros with a payload":   buildFrame(methodZeros, 10, []byte{1}),
		"short raw payload":      buildFrame(methodRaw, 10, []byte{1}),
		"truncated header":       buildFrame(methodZeros, 10, nil)[:4],
		"missing payload":        buildFrame(methodZstd, 1000, small)[:headerSize],
		"truncated zstd frame":   buildFrame(methodZstd, 1000, small[:5]),
		"too few decoded bytes":  buildFrame(methodTransposed, 1001, small),
		"too many decoded bytes": buildFrame(methodZstd, maxFrameLength, large),
		"too many zstd frames":   buildFrame(methodTransposed, maxFrameLength, bytes.Repeat(small, 100)),
	}
}

func TestInvalidBodiesAreRefused(t *testing.T) {
	for name, body := range buildInvalidBodies(t) {
		decoded, err := decodeBody(body)
		require.Error(t, err, name)
		require.NotErrorIs(t, err, io.EOF, name)
		require.Empty(t, decoded, name)
	}
}

func FuzzReader(f *testing.F) {
	for _, body := range buildInvalidBodies(f) {
		f.Add(body)
	}
	for _, data := range samples {
		f.Add(encodeParts(f, newFixedPolicy(0), transport.Path{}, data[:2000]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, _ := decodeBody(data)
		require.LessOrEqual(t, len(decoded), len(data)/headerSize*maxFrameLength)
		decoded, err := decodeBody(encodeParts(t, newFixedPolicy(0), transport.Path{}, data))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, decoded))
	})
}

func BenchmarkCodec(b *testing.B) {
	for name, data := range samples {
		b.Run("sample/"+name, func(b *testing.B) {
			for b.Loop() {
				isLikelyCompressible(data)
			}
		})
		b.Run("encode/"+name, func(b *testing.B) {
			writer := newFixedPolicy(0).NewWriter(io.Discard, func() transport.Path { return transport.Path{} })
			for b.SetBytes(sampleLength); b.Loop(); {
				_, _ = writer.Write(data)
			}
		})
		b.Run("decode/"+name, func(b *testing.B) {
			encoded := encodeParts(b, newFixedPolicy(0), transport.Path{}, data)
			for b.SetBytes(sampleLength); b.Loop(); {
				reader := new(Policy).NewReader(bytes.NewReader(encoded))
				_, _ = io.Copy(io.Discard, reader)
				reader.Release()
			}
		})
	}
}
