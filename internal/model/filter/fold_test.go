package filter

import (
	"strings"
	"testing"
)

// B152. The answers are those of RE2 in its Latin-1 mode.
func TestCaseIsIgnoredOnlyInASCII(t *testing.T) {
	subjects := []string{"a", "A", "k", "]", "\xe9", "\xc9", "\xb5", "a\xe9", "A\xe9", "A\xc9", "\xe9\xe9", "CAF\xc3\xa9!", "caf\xe3\xa9\x80"}
	for pattern, want := range map[string]string{
		"(?i)caf\xc3\xa9.*":       "CAF\xc3\xa9!",
		"(?i)\xe9":                "\xe9",
		"(?i)\xc9":                "\xc9",
		"(?i)a\xe9":               "a\xe9 A\xe9",
		"(?i)\xe9+":               "\xe9 \xe9\xe9",
		`(?i)\xe9|\x61`:           "a A \xe9",
		`(?i)\x{e9}`:              "\xe9",
		`(?i)\351|\101`:           "a A \xe9",
		"(?i)\\Qa\xe9\\E":         "a\xe9 A\xe9",
		"(?i)\\Q\xe9\\E{2}":       "\xe9\xe9",
		"(?i)[a\xe9]":             "a A \xe9",
		"(?i)[\xc9\xe9]":          "\xe9 \xc9",
		"(?i)[^a\xe9]":            "k ] \xc9 \xb5",
		`(?i)[]\xe0-\xff]`:        "] \xe9",
		`(?i)[[:upper:]\xc9]`:     "a A k \xc9",
		`(?i)[^\x00-\xff]`:        "",
		`(?i)[\x00-\xd0]`:         "a A k ] \xc9 \xb5",
		`(?i)\p{Lu}`:              "a A k \xc9",
		`(?i)\P{Lu}`:              "] \xe9 \xb5",
		`(?i)\p{Greek}`:           "",
		"(?i:[a])\xe9":            "a\xe9 A\xe9",
		"((?i)\xe9)|[a]":          "a \xe9",
		"(?i)(?-i:[a])|[(]|[k]":   "a k",
		"(?si)\xc9|(?s-i)[A]":     "A \xc9",
		"(?i)(?P<i>\\)|\xe9)|[a]": "a A \xe9",
	} {
		matches, _, err := compilePattern(t.Context(), []byte(pattern), maxInstructions)
		if err != nil {
			t.Errorf("%q: %v", pattern, err)
			continue
		}
		var got []string
		for _, subject := range subjects {
			if matches([]byte(subject)) {
				got = append(got, subject)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q matches %q, want %q", pattern, got, want)
		}
	}
}
