//! The numbers in a name, and the patterns that it matches.

/// A name within its run, and the numbers in it.
pub struct Name<'a> {
    pub text: &'a str,
    pub numbers: Vec<Number>,
}

pub struct Number {
    pub start: usize,
    pub end: usize,
    pub value: u64,
}

impl Name<'_> {
    pub fn parse(text: &str) -> Name<'_> {
        let mut numbers = Vec::new();
        let mut end = 0;
        while let Some(offset) = text[end..].find(|it: char| it.is_ascii_digit()) {
            let start = end + offset;
            end = start + leading_digits(&text[start..]).len();
            // Digits that are too many for an index count as text.
            if let Ok(value) = text[start..end].parse() {
                numbers.push(Number { start, end, value });
            }
        }
        Name { text, numbers }
    }

    pub fn values(&self) -> Vec<u64> {
        self.numbers.iter().map(|number| number.value).collect()
    }

    /// Which number is the index, if the name matches. `#` takes a whole number, never a part of one.
    pub fn index_by(&self, pattern: &str) -> Option<usize> {
        let (before, after) = pattern.split_once('#')?;
        self.numbers.iter().position(|it| {
            matches(before, &self.text[..it.start]) && matches(after, &self.text[it.end..])
        })
    }

    /// No ID holds a control character, so one can stand for the numbers.
    pub fn shape(&self) -> String {
        self.replace_numbers(|_| Some("\0"))
    }

    pub fn pattern(&self, index: usize, is_wildcard: impl Fn(usize) -> bool) -> String {
        self.replace_numbers(
            |it| if it == index { Some("#") } else { is_wildcard(it).then_some("*") },
        )
    }

    /// Keeps the folder in which the index lies and the other numbers, and has `*` for all other text.
    pub fn loose_pattern(&self, index: usize) -> String {
        let folder = self.text[..self.numbers[index].start].rfind('/').map_or(0, |it| it + 1);
        let mut pattern = format!("{}*", &self.text[..folder]);
        for (position, number) in self.numbers.iter().enumerate().filter(|it| it.1.start >= folder)
        {
            pattern += if position == index { "#" } else { &self.text[number.start..number.end] };
            pattern += "*";
        }
        pattern
    }

    fn replace_numbers(&self, replacement: impl Fn(usize) -> Option<&'static str>) -> String {
        let mut replaced = String::new();
        let mut copied = 0;
        for (position, number) in self.numbers.iter().enumerate() {
            if let Some(replacement) = replacement(position) {
                replaced += &self.text[copied..number.start];
                replaced += replacement;
                copied = number.end;
            }
        }
        replaced + &self.text[copied..]
    }

    /// Whether the number is like the 5 of `.h5` or the 2 of `.bz2`, and not like that of `.img0001`.
    pub fn is_in_extension(&self, position: usize) -> bool {
        let Number { start, end, .. } = self.numbers[position];
        let (before, digits) = (&self.text[..start], &self.text[start..end]);
        if digits.len() > 2 || digits.starts_with('0') {
            return false;
        }
        let letters = before.rsplit_once('.').map_or("", |(_, letters)| letters);
        !letters.is_empty() && letters.chars().all(|it| it.is_ascii_alphabetic())
    }
}

fn leading_digits(text: &str) -> &str {
    &text[..text.find(|it: char| !it.is_ascii_digit()).unwrap_or(text.len())]
}

fn matches(pattern: &str, text: &str) -> bool {
    let Some((head, tail)) = pattern.split_once('*') else { return pattern == text };
    let (middle, end) = tail.rsplit_once('*').unwrap_or(("", tail));
    let rest = text.strip_prefix(head).and_then(|rest| rest.strip_suffix(end));
    rest.and_then(|rest| middle.split('*').try_fold(rest, |rest, it| Some(rest.split_once(it)?.1)))
        .is_some()
}
