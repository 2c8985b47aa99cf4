package gateway

import (
	"math"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

func TestParseRange(t *testing.T) {
	for text, expected := range map[string]string{
		"bytes=0-0": "0-0", "bytes=3-": "3-9", "bytes=-4": "6-9", "bytes=-99": "0-9", "bytes=9-99999999999999999999": "9-9",
		"bytes=10-": "error", "bytes=-0": "error",
		"": "whole", "bytes=-": "whole", "bytes=5-4": "whole", "bytes=0-1,3-4": "whole", "bytes=+1-2": "whole", "rows=1-2": "whole",
	} {
		byteRange, isPartial, err := parseRange(text, 10)
		actual := formatBounds(byteRange)
		if err != nil {
			actual = "error"
		} else if !isPartial {
			actual = "whole"
		}
		require.Equal(t, expected, actual, text)
	}
}

func FuzzRangeStaysWithinTheObject(f *testing.F) {
	f.Add("bytes=0-9223372036854775807", int64(math.MaxInt64))
	f.Add("bytes=-1", int64(0))
	f.Fuzz(func(t *testing.T, text string, size int64) {
		size &= math.MaxInt64
		switch byteRange, isPartial, err := parseRange(text, size); {
		case err != nil:
			require.ErrorIs(t, err, s3error.InvalidRange)
		case isPartial:
			require.True(t, byteRange.Offset >= 0 && byteRange.Length > 0 && byteRange.Length <= size-byteRange.Offset, byteRange)
		default:
			require.True(t, byteRange.Offset == 0 && byteRange.Length == size, byteRange)
		}
	})
}

func FuzzCopySourceIsACanonicalPathInABucket(f *testing.F) {
	for _, seed := range []string{"/bucket/a%20b/?versionId=null", "bucket/%2e%2e/.s3-multipart/parts", ".s3-multipart/a", "//a", "bucket//", "%"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		name, err := parseCopySource(text)
		if err != nil {
			require.ErrorAs(t, err, new(*s3error.Error))
			return
		}
		require.Regexp(t, `^[A-Za-z0-9][A-Za-z0-9._-]*$`, name.Bucket)
		require.Equal(t, name.Bucket+"/"+strings.TrimSuffix(name.Key, "/"), path.Join(name.Bucket, name.Key))
	})
}

func FuzzDocumentsFailWithS3Errors(f *testing.F) {
	f.Add(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"a"</ETag><ChecksumCRC32>AA==</ChecksumCRC32></Part></CompleteMultipartUpload>`)
	f.Add(`<Delete><Quiet>true</Quiet><Object><Key>a</Key><VersionId>null</VersionId></Object></Delete>`)
	f.Fuzz(func(t *testing.T, text string) {
		var document deleteDocument
		deleteErr := decodeDocument(strings.NewReader(text), &document)
		_, listErr := document.listDeletions()
		_, partsErr := decodePartReferences(strings.NewReader(text))
		for _, err := range []error{deleteErr, listErr, partsErr} {
			if err != nil {
				require.ErrorAs(t, err, new(*s3error.Error))
			}
		}
	})
}
