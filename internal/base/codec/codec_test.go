package codec

import (
	"bytes"
	"testing"
)

func TestAValueSharesNoMemoryWithItsEncoding(t *testing.T) {
	type message struct {
		Bytes []byte
		Text  string
	}
	data := Marshal(message{[]byte("key"), "not UTF-8: \xff"})
	var got message
	err := Unmarshal(data, &got)
	clear(data)
	if err != nil || string(got.Bytes) != "key" || got.Text != "not UTF-8: \xff" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestHostileInputIsRefused(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty":             nil,
		"deep":              append(bytes.Repeat([]byte{0x81}, maxNesting+1), 0),
		"long":              Marshal(make([]bool, maxElements+1)),
		"lying length":      {0x5b, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
		"with bytes behind": {0, 0},
	} {
		if Unmarshal(data, new(any)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}
