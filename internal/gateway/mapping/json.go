package mapping

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// Each field's name repeats those of the objects around it. So that a small record cannot take gigabytes, all
// its names may together have pathGrowth times its size, and pathSlackBytes more.
const (
	pathGrowth     = 32
	pathSlackBytes = 4 << 10
)

// JSON finds the fields of JSON objects. Those of nested objects and arrays are named by their paths, as gps.lat and
// tyres.0 are. Numbers and booleans stay as they are written. The zero value is ready, and is not safe for concurrent use.
type JSON struct {
	MaxFields int // Unless it is zero, an object with more is refused.

	decoder jsontext.Decoder
	input   bytes.Buffer
	names   [][]byte // By position, those of earlier records. They never change, so records with the same names share them.

	// Of the record in hand.
	text     []byte
	path     []byte
	fields   []Field
	nameRoom int
}

// AppendFields appends the fields of one object. Their values may be parts of text.
func (j *JSON) AppendFields(fields []Field, text []byte) ([]Field, error) {
	text = bytes.Trim(bytes.TrimPrefix(text, []byte("\ufeff")), " \t\r\n")
	switch {
	case len(text) == 0:
		return fields, errors.New("it is empty")
	case text[0] == '[':
		return fields, errors.New("it begins a JSON array, and must be one object: for a file, jq -c '.[]' gives a line for each")
	case text[0] != '{':
		return fields, fmt.Errorf("it is not a JSON object: it begins with %.16q", text)
	}
	j.input, j.text, j.fields, j.nameRoom = *bytes.NewBuffer(text), text, fields, pathGrowth*len(text)+pathSlackBytes
	j.decoder.Reset(&j.input, jsontext.AllowDuplicateNames(true)) // The Mapper finds those, once for each layout.
	if err := j.members(0); err != nil {
		return fields, fmt.Errorf("it is not one whole JSON object: %w", err)
	}
	if rest := text[j.decoder.InputOffset():]; len(rest) > 0 {
		return fields, fmt.Errorf("%.16q follows its JSON object", rest)
	}
	return j.fields, nil
}

// members reads an object or an array. The names of its members follow so many bytes of the path.
func (j *JSON) members(prefix int) error {
	opening, err := j.decoder.ReadToken()
	isObject := opening.Kind() == '{'
	for i := 0; err == nil; i++ {
		if kind := j.decoder.PeekKind(); kind == '}' || kind == ']' {
			_, err = j.decoder.ReadToken()
			break
		}
		if j.path = j.path[:prefix]; isObject {
			var name []byte
			name, err = j.scalar()
			j.path = append(j.path, name...)
		} else {
			j.path = strconv.AppendInt(j.path, int64(i), 10)
		}
		if err == nil {
			err = j.member()
		}
	}
	return err
}

// member reads the value that the path names.
func (j *JSON) member() error {
	if kind := j.decoder.PeekKind(); kind == '{' || kind == '[' {
		j.path = append(j.path, '.')
		return j.members(len(j.path))
	}
	value, err := j.scalar()
	if j.nameRoom -= len(j.path); j.nameRoom < 0 {
		return errors.New("its paths are too long for its size")
	}
	at := len(j.fields)
	if j.MaxFields > 0 && at >= j.MaxFields {
		return fmt.Errorf("it has over %d fields", j.MaxFields)
	}
	for len(j.names) <= at {
		j.names = append(j.names, nil)
	}
	if !bytes.Equal(j.names[at], j.path) {
		j.names[at] = bytes.Clone(j.path)
	}
	j.fields = append(j.fields, Field{j.names[at], value})
	return err
}

// scalar returns nil for null.
func (j *JSON) scalar() ([]byte, error) {
	raw, err := j.decoder.ReadValue()
	if err != nil {
		return nil, err
	}
	end := int(j.decoder.InputOffset())
	switch text := j.text[end-len(raw) : end : end]; {
	case text[0] == 'n':
		return nil, nil
	case text[0] != '"':
		return text, nil
	case bytes.IndexByte(text, '\\') < 0:
		return text[1 : len(text)-1], nil
	}
	return jsontext.AppendUnquote([]byte{}, raw)
}
