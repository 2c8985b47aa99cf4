package pbconv

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestMetadataDecodesAsAProtobufMap(t *testing.T) {
	// Field 6 as map<string, string>, which is how existing catalogs store it: b=1, a with no value, b=2.
	const encoded = "\x32\x06\x0a\x01b\x12\x011" + "\x32\x03\x0a\x01a" + "\x32\x06\x0a\x01b\x12\x012"
	message := &pb.Attributes{}
	require.NoError(t, proto.Unmarshal([]byte(encoded), message))
	attributes := DecodeAttributes(message)
	require.Equal(t, map[string]string{"a": "", "b": "2"}, attributes.Metadata)
	require.Equal(t, attributes.Metadata, DecodeAttributes(EncodeAttributes(attributes)).Metadata)
}
