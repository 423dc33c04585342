package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/transform"
)

// decompressors are named by how a file's name ends.
var decompressors = map[string]func(io.Reader) (io.Reader, error){
	".gz":  newGzipReader,
	".zst": func(in io.Reader) (io.Reader, error) { return zstd.NewReader(in, zstd.WithDecoderConcurrency(1)) },
	".bz2": newBzip2Reader,
	".xz":  newXZReader,
}

// CutCompression parts a file's name from the ending, if any, that says how it is compressed.
func CutCompression(name string) (plain, ending string) {
	if ending = strings.ToLower(filepath.Ext(name)); decompressors[ending] == nil {
		return name, ""
	}
	return name[:len(name)-len(ending)], ending
}

// Open returns the text of a file, for Run or Preview, and a function that says what part of the file has been read.
func (im *Import) Open(file *os.File) (text io.ReadCloser, done func() float64, _ error) {
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	im.Pipe = !info.Mode().IsRegular()
	_, ending := CutCompression(file.Name())
	counted := &countingReader{in: file}
	read, size := &counted.bytes, info.Size()
	switch {
	case im.Format == Parquet && (im.Pipe || ending != ""):
		err = errors.New("a Parquet file is read from its end, so it cannot come through a pipe or be compressed as a whole")
	case im.Format == Parquet:
		read = new(atomic.Int64)
		text, size, err = im.openParquet(file, size, read)
	default:
		if text = textOf(counted, ending); !im.Pipe {
			im.reread = func() io.ReadCloser { return textOf(io.NewSectionReader(file, 0, size), ending) }
		}
	}
	return text, func() float64 {
		if size == 0 { // A pipe has none.
			return 0
		}
		return float64(read.Load()) / float64(size)
	}, err
}

// textOf takes an ending from CutCompression.
func textOf(in io.Reader, ending string) io.ReadCloser {
	if ending != "" {
		return &textReader{ReadCloser: decompress(in, ending)}
	}
	return &textReader{ReadCloser: io.NopCloser(in)}
}

// Verify reads a compressed file through, unless it is a pipe. Damage gives false text long before a checksum shows it.
func Verify(ctx context.Context, file *os.File) error {
	info, err := file.Stat()
	_, ending := CutCompression(file.Name())
	if err != nil || ending == "" || !info.Mode().IsRegular() {
		return err
	}
	text := decompress(io.NewSectionReader(file, 0, info.Size()), ending)
	defer context.AfterFunc(ctx, func() { _ = text.Close() })()
	_, err = io.Copy(io.Discard, text)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return fmt.Errorf("%s: %w. This run has written nothing", file.Name(), err)
	}
	return nil
}

// signatures begin the files that are no text, and that an import may get under a text's name.
var signatures = map[string]string{
	"\x1f\x8b":         "compressed by gzip: end its name in .gz, or decompress it",
	"\x28\xb5\x2f\xfd": "compressed by zstd: end its name in .zst, or decompress it",
	"BZh9":             "compressed by bzip2: end its name in .bz2, or decompress it",
	"\xfd7zX":          "compressed by xz: end its name in .xz, or decompress it",
	"PK\x03\x04":       "a compressed ZIP archive or a workbook: unpack it, or save the sheet as CSV",
	"PAR1\x15":         "Parquet: give --format parquet",
}

// textReader gives UTF-8, also of a file that has the byte order mark of UTF-16. It reads nothing until it is read.
type textReader struct {
	io.ReadCloser
	text io.Reader
}

func (r *textReader) Read(p []byte) (int, error) {
	if r.text == nil {
		in := bufio.NewReader(r.ReadCloser)
		first, err := in.Peek(len("PAR1\x15"))
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		for signature, kind := range signatures {
			if bytes.HasPrefix(first, []byte(signature)) {
				return 0, errors.New("the file is " + kind)
			}
		}
		r.text = in
		if bytes.HasPrefix(first, []byte("\xff\xfe")) {
			r.text = transform.NewReader(in, fromUTF16{order: binary.LittleEndian})
		} else if bytes.HasPrefix(first, []byte("\xfe\xff")) {
			r.text = transform.NewReader(in, fromUTF16{order: binary.BigEndian})
		}
	}
	return r.text.Read(p)
}

type countingReader struct {
	in    io.Reader
	bytes atomic.Int64
}

func (c *countingReader) Read(p []byte) (int, error) {
	n, err := c.in.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

// decompress takes an ending from CutCompression.
func decompress(in io.Reader, ending string) io.ReadCloser {
	return produce(func(out io.Writer) error {
		plain, err := decompressors[ending](bufio.NewReaderSize(in, chunkBytes))
		if err == nil {
			_, err = io.Copy(out, plain)
		}
		if err != nil {
			return fmt.Errorf("the file is damaged, or is no %s file: %s", ending, err.Error()) // Wrapped, io.EOF would pass for its end.
		}
		return nil
	})
}

// produce returns what write writes, and then its error. It runs beside its reader, a chunk ahead.
func produce(write func(io.Writer) error) io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		chunks := bufio.NewWriterSize(w, chunkBytes)
		err := write(chunks)
		w.CloseWithError(cmp.Or(chunks.Flush(), err))
	}()
	return r
}
