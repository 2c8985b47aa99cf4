// Package messagesize estimates the memory of a message before it is decoded.
// An empty element of a repeated field has 2 bytes on the wire, and over 100 in memory.
package messagesize

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	messageBytes, sliceBytes = 160, 24
	// ordinaryExpansion is the multiple of its encoded size that covers the elements of an ordinary message.
	ordinaryExpansion = 8
)

// EstimateExcess returns the memory that the elements of a binary message take beyond that of an ordinary message of its size.
func EstimateExcess(descriptor protoreflect.MessageDescriptor, encoded []byte) int64 {
	return int64(max(0, measureElements(descriptor, encoded)-ordinaryExpansion*len(encoded)))
}

// EstimateJSONExcess is EstimateExcess for a message in JSON.
func EstimateJSONExcess(encoded []byte) int64 {
	return int64(max(0, messageBytes*bytes.Count(encoded, []byte("{"))-ordinaryExpansion*len(encoded)))
}

// measureElements stops at malformed input, as the decoder will.
func measureElements(descriptor protoreflect.MessageDescriptor, encoded []byte) (byteCount int) {
	for fields := descriptor.Fields(); ; {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return byteCount
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
		if valueLength < 0 {
			return byteCount
		}
		switch field := fields.ByNumber(number); {
		case field == nil || wireType != protowire.BytesType:
		case field.Message() != nil:
			value, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if byteCount += measureElements(field.Message(), value); field.Cardinality() == protoreflect.Repeated {
				byteCount += messageBytes
			}
		case field.IsList():
			byteCount += sliceBytes
		}
		encoded = encoded[tagLength+valueLength:]
	}
}
