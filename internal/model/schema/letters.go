package schema

const (
	// LettersSuffix follows a table's name in that of its dead letters, by default.
	LettersSuffix = "-dead-letters"
	// LetterFamily is the only family of such a table.
	LetterFamily = "message"
)
