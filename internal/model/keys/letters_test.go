package keys

import "testing"

// B248.
func TestBugTheLettersOfATextStayLetters(t *testing.T) {
	for raw, want := range map[string]string{
		"Zoë\u00a0Müller": "Zoë\u00a0Müller",
		"می\u200cرود":     "می\u200cرود",
		"Привет\r\nмир":   `Привет\x0d\x0aмир`,
		"é\u202e\x1b\\":   `é\xe2\x80\xae\x1b\x5c`,
		"\x00é":           `\x00\xc3\xa9`,
	} {
		back, err := Unescape(want)
		if got := Escape([]byte(raw)); got != want || string(back) != raw || err != nil {
			t.Errorf("%q is shown as %s, and read back as %q, %v", raw, got, back, err)
		}
	}
}
