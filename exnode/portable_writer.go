package exnode

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"iter"
)

// WritePortable streams exNodes to output in the portable format. The first
// is header.Root, and the others follow in listing order. After an error the
// output lacks its end record, so [OpenPortable] rejects it.
func WritePortable(output io.Writer, header PortableHeader, nodes iter.Seq2[ExNode, error]) error {
	buffered, checksum := bufio.NewWriterSize(output, 64<<10), sha256.New()
	encoder := json.NewEncoder(io.MultiWriter(buffered, checksum))
	err := encoder.Encode(headerRecord{
		Format: portableFormatName, Version: PortableVersion, Root: byteString(header.Root), Authority: header.Authority,
	})
	if err != nil {
		return err
	}
	for node, err := range nodes {
		if err != nil {
			return err
		}
		if err := writeExNode(encoder, node); err != nil {
			return fmt.Errorf("export %q: %w", node.Path, err)
		}
	}
	if err := encoder.Encode(bodyRecord{End: &endRecord{SHA256: hex.EncodeToString(checksum.Sum(nil))}}); err != nil {
		return err
	}
	return buffered.Flush()
}

func writeExNode(encoder *json.Encoder, node ExNode) error {
	if err := encoder.Encode(bodyRecord{Entry: encodeEntry(node.File)}); err != nil || node.Type != TypeFile {
		return err
	}
	for extent, err := range node.CheckedExtents() {
		if err != nil {
			return err
		}
		if err := encoder.Encode(bodyRecord{Extent: encodeExtent(extent)}); err != nil {
			return err
		}
	}
	return nil
}
