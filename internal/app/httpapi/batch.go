package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
	"github.com/terntables/tern/internal/model/schema"
)

// maxBatchBytes bounds a body's cells, in each of which the key counts again.
const maxBatchBytes = 2 * maxBodyBytes

var errTooMany = fmt.Errorf("a request may write %d cells, of %d MiB with their keys: send the rows in several", cell.MaxMutations, maxBatchBytes>>20)

// batch is the rows of a write, a line of JSON for each.
type batch struct {
	cutoff func(age time.Duration) int64

	escaped, literal bool // \xNN is a byte; or four characters. With neither, it is refused.

	cells   block.Block
	entries []int // How many cells each row has,
	lines   []int // and its line, from 1.
}

func (b *batch) parse(body []byte) error {
	number := 0
	for line := range bytes.Lines(bytes.TrimPrefix(body, []byte("\ufeff"))) {
		if number++; len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		before := b.cells.Len()
		if err := b.addRow(line); err != nil {
			return invalid("nothing was written, because of line %d: %w", number, err)
		}
		b.entries, b.lines = append(b.entries, b.cells.Len()-before), append(b.lines, number)
	}
	if len(b.entries) == 0 {
		return invalid("the body has no rows")
	}
	return nil
}

// scalar is a JSON string, or a number or a boolean as it is written. It is nil if absent.
type scalar []byte

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (s *scalar) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	raw, err := from.ReadValue()
	switch kind := raw.Kind(); {
	case err != nil:
	case kind == '"':
		*s, err = jsontext.AppendUnquote([]byte{}, raw)
	case kind == '0' || kind == 't' || kind == 'f':
		*s = bytes.Clone(raw)
	default:
		err = errors.New("not a string or a number")
	}
	return err
}

type givenCell struct {
	Family    scalar `json:"family"`
	Qualifier scalar `json:"qualifier"`
	Timestamp scalar `json:"timestamp"`
	Value     scalar `json:"value"`
}

// givenCells is bounded while it is parsed, since three bytes of JSON can make a cell.
type givenCells []givenCell

var errNoValue = errors.New("each cell needs a family and a value")

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *givenCells) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	if open, err := from.ReadToken(); err != nil || open.Kind() != '[' {
		return cmp.Or(err, errors.New("not a list"))
	}
	for from.PeekKind() != ']' {
		var c givenCell
		switch err := json.UnmarshalDecode(from, &c); {
		case err != nil:
			return err
		case len(c.Family) == 0 || c.Value == nil:
			return errNoValue
		case len(*list) == cell.MaxMutations:
			return errTooMany
		}
		*list = append(*list, c)
	}
	_, err := from.ReadToken()
	return err
}

func (b *batch) addRow(line []byte) error {
	const form = `each line must be one whole object like {"key":"K","cells":[{"family":"F","qualifier":"Q","value":"V"}]}`
	var row struct {
		Key   scalar     `json:"key"`
		Cells givenCells `json:"cells"`
	}
	err := json.Unmarshal(line, &row, json.RejectUnknownMembers(true))
	switch wrong, semantic := errors.AsType[*json.SemanticError](err); {
	case semantic && (errors.Is(err, errNoValue) || errors.Is(err, errTooMany)):
		return wrong.Err
	case semantic:
		return fmt.Errorf("%s, and this differs at %.64q", form, cmp.Or(wrong.JSONPointer, "/"))
	case err != nil:
		return fmt.Errorf("%s: %.200s", form, err.Error())
	case len(row.Cells) == 0:
		return errors.New("the row has no cells")
	}
	key, err := b.unescape(row.Key)
	err = cmp.Or(err, schema.CheckRowKey(key))
	for i := 0; i < len(row.Cells) && err == nil; i++ {
		err = b.addCell(key, &row.Cells[i])
	}
	return err
}

func (b *batch) addCell(key []byte, given *givenCell) error {
	c := cell.Cell{Row: key, Family: given.Family, Timestamp: cell.ServerTime, Kind: cell.Put}
	var qualifierErr, valueErr, timeErr error
	c.Qualifier, qualifierErr = b.unescape(given.Qualifier)
	c.Value, valueErr = b.unescape(given.Value)
	if given.Timestamp != nil {
		c.Timestamp, timeErr = rowtext.ParseTimestamp(string(given.Timestamp))
	}
	if err := cmp.Or(qualifierErr, valueErr, timeErr); err != nil {
		return err
	}
	if b.cells.Len() == cell.MaxMutations || b.cells.Size()+c.Size() > maxBatchBytes {
		return errTooMany
	}
	b.cells.Add(&c)
	return nil
}

// unescape overwrites text.
func (b *batch) unescape(text []byte) ([]byte, error) {
	if b.literal || !bytes.Contains(text, []byte(`\x`)) {
		return text, nil
	}
	if !b.escaped {
		return nil, fmt.Errorf(`in '%.64s', \x may be text or may begin a byte: give the parameter literal=true to keep it as it is, or escaped=true`, text)
	}
	return keys.AppendUnescaped(text[:0], text)
}
