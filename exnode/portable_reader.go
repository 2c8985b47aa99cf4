package exnode

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"path"
	"slices"
)

const (
	maxRecordSize = 1 << 20
	byteOrderMark = "\ufeff"
)

// Portable is a validated portable exNode file. It reads its input on demand,
// so its memory does not grow with the number of entries or extents.
type Portable struct {
	PortableHeader
	// IsTree reports whether the root is a directory.
	IsTree bool
	// FileCount and ByteCount are the number of regular files and the sum of their sizes.
	FileCount, ByteCount int64

	input      io.ReaderAt
	bodyOffset int64
}

// OpenPortable validates all of input, so that a truncated or malformed file
// is rejected before any of it is acted on.
func OpenPortable(input io.ReaderAt) (*Portable, error) {
	scanner := newRecordScanner(input, 0)
	header, err := scanner.readHeader()
	portable := &Portable{PortableHeader: header, input: input, bodyOffset: scanner.offset}
	if err == nil {
		err = portable.validateBody(scanner)
	}
	if err != nil {
		return nil, fmt.Errorf("invalid exNode file: line %d: %w", scanner.lineNumber, err)
	}
	return portable, nil
}

// ExNodes yields the root and then every entry below it, each directory before
// its contents. An error ends the sequence.
func (p *Portable) ExNodes() iter.Seq2[ExNode, error] {
	return func(yield func(ExNode, error) bool) {
		scanner := newRecordScanner(p.input, p.bodyOffset)
		for {
			record, err := scanner.readRecord()
			if err != nil {
				yield(ExNode{}, err)
				return
			}
			if record.Entry == nil {
				return
			}
			file, extentsOffset := record.Entry.decode(), scanner.offset
			extents := func(yield func(Extent, error) bool) {
				newRecordScanner(p.input, extentsOffset).readExtents(file.ExtentCount)(yield)
			}
			err = scanner.skipLines(file.ExtentCount)
			if !yield(ExNode{File: file, Extents: extents}, err) || err != nil {
				return
			}
		}
	}
}

func (p *Portable) validateBody(scanner *recordScanner) error {
	tree := treeValidator{root: p.Root}
	for {
		recordOffset := scanner.offset
		record, err := scanner.readRecord()
		switch {
		case err != nil:
			return err
		case record.Entry == nil && record.End != nil && tree.lastSortKey != "":
			if _, err := scanner.readLine(); !errors.Is(err, errTruncated) {
				return errors.New("data follows the end record")
			}
			return verifyChecksum(io.NewSectionReader(p.input, 0, recordOffset), record.End.SHA256)
		case record.Entry == nil:
			return errors.New("expected an entry record")
		}
		file := record.Entry.decode()
		if err := tree.validateNext(ExNode{File: file, Extents: scanner.readExtents(file.ExtentCount)}); err != nil {
			return fmt.Errorf("entry %q: %w", file.Path, err)
		}
		p.IsTree = p.IsTree || file.Type == TypeDirectory
		if file.Type == TypeFile {
			p.FileCount, p.ByteCount = p.FileCount+1, p.ByteCount+file.Size
		}
	}
}

// verifyChecksum accepts the checksum of input as it is, or as it was before an editor or a
// transfer in text mode changed its line ends or added blank lines.
func verifyChecksum(input io.Reader, expected string) error {
	raw, normalized := sha256.New(), sha256.New()
	scanner := newLineScanner(io.TeeReader(input, raw), 0)
	line, err := scanner.readLine()
	for ; err == nil; line, err = scanner.readLine() {
		normalized.Write(line)
		normalized.Write([]byte{'\n'})
	}
	if !errors.Is(err, errTruncated) {
		return err
	}
	if actual := hex.EncodeToString(raw.Sum(nil)); actual != expected && hex.EncodeToString(normalized.Sum(nil)) != expected {
		return fmt.Errorf("the file has been edited or damaged: the preceding lines have SHA-256 %s, expected %q", actual, expected)
	}
	return nil
}

// treeValidator checks that a sequence of entries is one tree in listing
// order. In particular, no entry lies outside the root or below a symlink.
type treeValidator struct {
	root        string
	lastSortKey string
	ancestors   []string // the directories that the next entry may be in, outermost first
}

func (v *treeValidator) validateNext(node ExNode) error {
	if err := ValidatePath(node.Path); err != nil {
		return err
	}
	sortKey := node.Path
	if node.Type == TypeDirectory {
		sortKey = DirectoryPrefix(node.Path)
	}
	parentIndex := slices.Index(v.ancestors, path.Dir(node.Path))
	switch isFirst := v.lastSortKey == ""; {
	case isFirst && node.Path != v.root:
		return fmt.Errorf("expected the root %q first", v.root)
	case !isFirst && parentIndex < 0:
		return errors.New("its parent is not a preceding directory entry")
	case sortKey <= v.lastSortKey:
		return fmt.Errorf("it does not sort after %q", v.lastSortKey)
	}
	v.lastSortKey, v.ancestors = sortKey, v.ancestors[:parentIndex+1]
	if node.Type == TypeDirectory {
		v.ancestors = append(v.ancestors, node.Path)
	}
	return validateContent(node)
}

func validateContent(node ExNode) error {
	switch node.Type {
	case TypeFile:
		for _, err := range node.CheckedExtents() {
			if err != nil {
				return err
			}
		}
	case TypeDirectory, TypeSymlink:
		if node.ExtentCount != 0 {
			return fmt.Errorf(`"extent_count" of a %s is %d, expected 0`, node.Type, node.ExtentCount)
		}
	default:
		return fmt.Errorf(`"type" is %q, expected file, directory or symlink`, node.Type)
	}
	return nil
}

var errTruncated = errors.New("the file is truncated: it has no end record")

// recordScanner reads consecutive lines of a portable exNode file.
type recordScanner struct {
	lines      *bufio.Scanner
	offset     int64 // of the next line
	lineNumber int   // of the last line requested
}

func newRecordScanner(input io.ReaderAt, offset int64) *recordScanner {
	return newLineScanner(io.NewSectionReader(input, offset, math.MaxInt64), offset)
}

// newLineScanner returns a scanner of input, which starts at offset in its file.
func newLineScanner(input io.Reader, offset int64) *recordScanner {
	s := &recordScanner{lines: bufio.NewScanner(input), offset: offset}
	s.lines.Buffer(nil, maxRecordSize)
	s.lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		advance, line, err := bufio.ScanLines(data, atEOF)
		s.offset += int64(advance)
		return advance, line, err
	})
	return s
}

// readLine returns the next line that is not blank, without its line end.
func (s *recordScanner) readLine() ([]byte, error) {
	for {
		s.lineNumber++
		if !s.lines.Scan() {
			return nil, cmp.Or(s.lines.Err(), errTruncated)
		}
		if line := bytes.TrimSpace(bytes.TrimPrefix(s.lines.Bytes(), []byte(byteOrderMark))); len(line) > 0 {
			return line, nil
		}
	}
}

func (s *recordScanner) skipLines(count int64) error {
	for range count {
		if _, err := s.readLine(); err != nil {
			return err
		}
	}
	return nil
}

func (s *recordScanner) readHeader() (PortableHeader, error) {
	line, err := s.readLine()
	if errors.Is(err, errTruncated) {
		return PortableHeader{}, errors.New("the input is empty")
	} else if err != nil {
		return PortableHeader{}, err
	}
	var header headerRecord
	switch err = json.Unmarshal(line, &header); {
	case header.Format != portableFormatName:
		err = fmt.Errorf(`expected a JSON header with "format": %q`, portableFormatName)
	case header.Version != PortableVersion:
		err = fmt.Errorf(`"version" is %d, expected %d`, header.Version, PortableVersion)
	}
	return PortableHeader{Root: string(header.Root), Authority: header.Authority}, err
}

func (s *recordScanner) readRecord() (record bodyRecord, err error) {
	line, err := s.readLine()
	if err == nil {
		err = json.Unmarshal(line, &record)
	}
	return record, err
}

func (s *recordScanner) readExtent() (Extent, error) {
	record, err := s.readRecord()
	if err != nil {
		return Extent{}, err
	}
	if record.Extent == nil {
		return Extent{}, errors.New("expected an extent record")
	}
	return record.Extent.decode()
}

func (s *recordScanner) readExtents(count int64) iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) {
		for range count {
			if extent, err := s.readExtent(); !yield(extent, err) || err != nil {
				return
			}
		}
	}
}
