package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"slices"
)

// mendLastLine is for output that is added to a file, in which a kill or a full disk may have left half a line. The next would be glued to that.
// Half a change in JSON is cut off, since it will come again. Any other line is ended. A file that cannot be read back is left as it is.
func mendLastLine(output io.Writer) error {
	f := regularFile(output)
	if f == nil {
		return nil
	}
	line, start := unendedLine(f.Name())
	if len(line) == 0 {
		return nil
	}
	const opening = `{"key":"`
	n := min(len(line), len(opening))
	if string(line[:n]) != opening[:n] || json.Valid(line) {
		_, err := f.WriteString("\n")
		return err
	}
	if err := f.Truncate(start); err != nil {
		return err
	}
	_, err := f.Seek(start, io.SeekStart)
	return err
}

// regularFile returns nil if output goes to anything else.
func regularFile(output io.Writer) *os.File {
	if f, ok := output.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			return f
		}
	}
	return nil
}

// unendedLine returns what follows a file's last newline, and where that begins.
func unendedLine(path string) (line []byte, start int64) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0
	}
	defer func() { _ = f.Close() }()
	info, err := f.Stat()
	if err != nil {
		return nil, 0
	}
	for start = info.Size(); start > 0; {
		more := make([]byte, min(start, int64(len(line))+4096))
		start -= int64(len(more))
		if _, err := f.ReadAt(more, start); err != nil {
			return nil, 0
		}
		whole := bytes.LastIndexByte(more, '\n') + 1
		if line = slices.Concat(more[whole:], line); whole > 0 {
			return line, start + int64(whole)
		}
	}
	return line, 0
}
