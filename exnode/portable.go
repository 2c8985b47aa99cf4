package exnode

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"time"
	"unicode/utf8"
)

// The portable format is JSON Lines. It is specified in docs/formats.md.
const (
	portableFormatName = "depotfs-exnode"
	// PortableVersion is the version of the portable format.
	PortableVersion = 1
)

// PortableHeader describes a portable exNode file.
type PortableHeader struct {
	// Root is the remote path that was exported. It is the path of the first entry.
	Root string
	// Authority is the cluster's CA certificate in DER form, which authenticates its depots.
	Authority []byte
}

type headerRecord struct {
	Format    string     `json:"format"`
	Version   int        `json:"version"`
	Root      byteString `json:"root"`
	Authority []byte     `json:"authority"`
}

// bodyRecord is any line after the header. Exactly one field is set.
type bodyRecord struct {
	Entry  *entryRecord  `json:"entry,omitempty"`
	Extent *extentRecord `json:"extent,omitempty"`
	End    *endRecord    `json:"end,omitempty"`
}

type entryRecord struct {
	Path           byteString        `json:"path"`
	Type           FileType          `json:"type"`
	Mode           fs.FileMode       `json:"mode"`
	ModTimeSeconds int64             `json:"mod_time_seconds"`
	ModTimeNanos   int64             `json:"mod_time_nanos"`
	LinkTarget     byteString        `json:"link_target,omitempty"`
	Metadata       map[string]string `json:"metadata,omitempty"`
	Size           int64             `json:"size,omitempty"`
	MD5            string            `json:"md5,omitempty"`
	ExtentCount    int64             `json:"extent_count,omitempty"`
	MinReplicas    int               `json:"min_replicas,omitempty"`
	Unfinished     []UnfinishedMark  `json:"unfinished,omitempty"` // only the direct marks
	IsOutput       bool              `json:"output,omitempty"`
	OutputVersion  Version           `json:"output_version,omitempty"`
}

type extentRecord struct {
	Offset   int64           `json:"offset"`
	Length   int64           `json:"length"`
	Digest   Digest          `json:"digest"`
	Replicas []replicaRecord `json:"replicas"`
}

type replicaRecord struct {
	Depot   DepotID `json:"depot"`
	Site    Site    `json:"site"`
	Address string  `json:"address"`
	ReadKey string  `json:"read_key"`
}

type endRecord struct {
	SHA256 string `json:"sha256"` // of every byte before this line
}

func encodeEntry(file File) *entryRecord {
	var outputVersion Version
	if file.OutputPath == file.Path && file.Type == TypeDirectory {
		outputVersion = file.Version
	}
	return &entryRecord{
		Path: byteString(file.Path), Type: file.Type, Mode: file.Mode.Perm(),
		ModTimeSeconds: file.ModTime.Unix(), ModTimeNanos: int64(file.ModTime.Nanosecond()),
		LinkTarget: byteString(file.LinkTarget), Metadata: file.Metadata,
		Size: file.Size, MD5: file.Checksums.MD5, ExtentCount: file.ExtentCount, MinReplicas: file.Policy.MinReplicas, Unfinished: file.Tree.GetDirectMarks(),
		IsOutput: file.OutputPath == file.Path, OutputVersion: outputVersion,
	}
}

func (r *entryRecord) decode() File {
	tree := Tree{Version: r.OutputVersion}
	for _, mark := range r.Unfinished {
		mark.IsDirect = true
		if r.Type != TypeSymlink {
			tree.Unfinished = append(tree.Unfinished, mark)
		}
	}
	var outputPath string // an output's descendants do not repeat it
	if r.IsOutput {
		outputPath = string(r.Path)
	}
	return File{
		Path: string(r.Path), OutputPath: outputPath, Version: r.OutputVersion,
		Attributes: Attributes{
			Type: r.Type, Mode: r.Mode.Perm(), ModTime: time.Unix(r.ModTimeSeconds, r.ModTimeNanos),
			LinkTarget: string(r.LinkTarget), Metadata: r.Metadata,
		},
		Size: r.Size, Checksums: Checksums{MD5: r.MD5}, ExtentCount: r.ExtentCount, Tree: tree,
		Policy: Policy{MinReplicas: r.MinReplicas, TargetReplicas: r.MinReplicas},
	}
}

func encodeExtent(extent Extent) *extentRecord {
	replicas := make([]replicaRecord, len(extent.Replicas))
	for index, replica := range extent.Replicas {
		depot := replica.Depot
		replicas[index] = replicaRecord{Depot: depot.ID, Site: depot.Site, Address: depot.Address, ReadKey: FormatHex(replica.ReadKey)}
	}
	return &extentRecord{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest, Replicas: replicas}
}

func (r *extentRecord) decode() (Extent, error) {
	replicas := make([]Replica, len(r.Replicas))
	for index, record := range r.Replicas {
		readKey, err := ParseHex[ReadKey](record.ReadKey)
		if err != nil {
			return Extent{}, fmt.Errorf(`"read_key": %w`, err)
		}
		depot := Depot{ID: record.Depot, Site: record.Site, Address: record.Address}
		replicas[index] = Replica{Depot: depot, ReadKey: readKey, State: StateUnknown}
	}
	return Extent{Offset: r.Offset, Length: r.Length, Digest: r.Digest, Replicas: replicas}, nil
}

// byteString is a file name, which need not be UTF-8. It is a JSON string if
// it is valid UTF-8, and a base64Object otherwise.
type byteString string

type base64Object struct {
	Base64 []byte `json:"base64"`
}

func (s byteString) MarshalJSON() ([]byte, error) {
	if utf8.ValidString(string(s)) {
		return json.Marshal(string(s))
	}
	return json.Marshal(base64Object{Base64: []byte(s)})
}

func (s *byteString) UnmarshalJSON(data []byte) error {
	if data[0] != '{' {
		return json.Unmarshal(data, (*string)(s))
	}
	var object base64Object
	err := json.Unmarshal(data, &object)
	*s = byteString(object.Base64)
	return err
}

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
